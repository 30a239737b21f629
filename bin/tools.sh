# shellcheck shell=bash disable=SC2034 # The scripts that source this read its variables.
# The one list of the tools that this repository needs, and how to find and install each. It is part
# of lib.sh.
#
# A missing tool comes from the system's packages. Where those lack JDK 25 or a recent Node.js, or
# cannot be installed, these two go into the checkout's folder .tools instead.

readonly BUILD_TOOLS=(jdk mvn node npm g++)
readonly TEST_TOOLS=(strace patch script ip taskset shellcheck curl openssl)
# The tests that need these are skipped without them. Only .ci/run installs them, since some are large
# and others start a service.
readonly OPTIONAL_TOOLS=(chromium prometheus nginx cargo rustfmt rust-wasm lld)

readonly OWN_TOOLS=$ROOT/.tools
readonly OLDEST_NODE=20.19
readonly OWN_NODE=20.20.2
readonly OWN_NPM=10.9.11
readonly OWN_JDK=25.0.3_9
readonly JDK_PUBLISHER=https://github.com/adoptium/temurin25-binaries/releases/download/jdk-${OWN_JDK/_/%2B}
SYSTEM_JDKS=/usr/lib/jvm

# The tool's package on Debian and Ubuntu.
package_of() {
  case $1 in
    jdk) echo openjdk-25-jdk-headless ;;
    mvn) echo maven ;;
    node) echo nodejs ;;
    script) echo bsdutils ;;
    ip) echo iproute2 ;;
    nginx) echo nginx-light ;;
    rust-wasm) echo libstd-rust-dev-wasm32 ;;
    taskset) echo util-linux ;;
    *) echo "$1" ;;
  esac
}

title_of() {
  case $1 in
    jdk) echo "JDK 25" ;;
    mvn) echo Maven ;;
    node) echo "Node.js $OLDEST_NODE or later" ;;
    *) echo "$1" ;;
  esac
}

# Reads the JDK's release file, because starting a JVM to ask would slow every launch.
is_jdk_25() {
  [[ -x $1/bin/javac && -r $1/release && $(<"$1/release") == *'JAVA_VERSION="25'[.\"]* ]]
}

# Exports JAVA_HOME.
find_jdk() {
  local candidates=("${JAVA_HOME:-}" "$OWN_TOOLS/jdk") java home
  if ! is_jdk_25 "${JAVA_HOME:-}" && java=$(command -v java) && java=$(readlink -f "$java"); then
    candidates+=("${java%/bin/java}")
  fi
  candidates+=("$SYSTEM_JDKS"/* /Library/Java/JavaVirtualMachines/*/Contents/Home)
  for home in "${candidates[@]}"; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

# Sets MAVEN. A checkout's bin/ may be on the PATH, and its mvn is only our script.
find_maven() {
  while read -r MAVEN; do
    [[ -e $(dirname "$(readlink -f "$MAVEN")")/lib.sh ]] || return 0
  done < <(type -ap mvn)
  return 1
}

# Puts the checkout's own Node.js, if there is one, first on the PATH.
find_node() {
  local own=$OWN_TOOLS/node/node_modules/.bin
  if [[ -d $own && $PATH != "$own":* ]]; then
    export PATH=$own:$PATH
  fi
  [[ $(node --version 2>/dev/null) =~ ^v([0-9]+)\.([0-9]+) ]] &&
    ((BASH_REMATCH[1] * 1000 + BASH_REMATCH[2] >= ${OLDEST_NODE%.*} * 1000 + ${OLDEST_NODE#*.}))
}

find_tool() {
  case $1 in
    jdk) find_jdk ;;
    mvn) find_maven ;;
    node) find_node ;;
    cargo | rustfmt) [[ -x /usr/bin/$1 ]] ;;
    rust-wasm) [[ -d /usr/lib/rustlib/wasm32-unknown-unknown ]] ;;
    nginx) [[ -x /usr/sbin/nginx ]] ;;
    *) command -v "$1" >/dev/null ;;
  esac
}

as_root() {
  if [[ $(id -u) == 0 ]]; then
    "$@"
  else
    command -v sudo >/dev/null && sudo "$@"
  fi
}

is_packaged() {
  [[ $(LC_ALL=C apt-cache policy "$1" 2>/dev/null) == *"Candidate: "[0-9]* ]]
}

# Installs those of the tools that the system has packages for, if it can. The caller looks again.
install_packages() {
  local tool package packages=()
  command -v apt-get >/dev/null && as_root true || return 0
  as_root apt-get update -qq || true
  for tool in "$@"; do
    package=$(package_of "$tool")
    if is_packaged "$package"; then
      packages+=("$package")
    fi
  done
  ((${#packages[@]} > 0)) || return 0
  echo "Installing the system's packages: ${packages[*]}"
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --no-install-recommends "${packages[@]}" >/dev/null || true
}

# processor NAME_OF_X86_64 NAME_OF_ARM64: prints what a publisher calls this machine's.
processor() {
  case $(uname -sm) in
    "Linux x86_64") echo "$1" ;;
    "Linux aarch64") echo "$2" ;;
    *) fail "there is no download for $(uname -sm). Install JDK 25 and Node.js $OLDEST_NODE or later." ;;
  esac
}

# TESSERA_JDK_MIRROR names another address that has the publisher's archive and its checksum.
download_jdk() {
  local work=$OWN_TOOLS/partial archive file from=${TESSERA_JDK_MIRROR:-$JDK_PUBLISHER} published
  archive=OpenJDK25U-jdk_$(processor x64 aarch64)_linux_hotspot_$OWN_JDK.tar.gz
  command -v curl >/dev/null || install_packages curl ca-certificates
  command -v curl >/dev/null || give_up curl
  echo "Downloading JDK 25 from $from into $OWN_TOOLS/jdk..."
  rm -rf "$work"
  mkdir -p "$work/jdk"
  for file in "$archive.sha256.txt" "$archive"; do
    curl --fail --location --progress-bar --proto-redir =https --output "$work/$file" "$from/$file" ||
      fail "could not download $from/$file. Try again, or install JDK 25 and point JAVA_HOME at it."
  done
  published=$(<"$work/$archive.sha256.txt")
  if [[ $(sha256sum <"$work/$archive") != "${published%% *}  -" ]]; then
    rm -rf "$work"
    fail "$archive does not match its publisher's checksum, and was deleted. Try again."
  fi
  tar -xzf "$work/$archive" -C "$work/jdk" --strip-components=1 --no-same-owner
  rm -rf "$OWN_TOOLS/jdk"
  mv "$work/jdk" "$OWN_TOOLS/jdk"
  rm -rf "$work"
}

# An old npm can fetch a new Node.js, and checks it as it does any package. A new npm comes too,
# because Debian's runs only on Debian's Node.js.
download_node() {
  local work=$OWN_TOOLS/partial package
  package=node-linux-$(processor x64 arm64)@$OWN_NODE
  command -v npm >/dev/null || install_packages npm
  command -v npm >/dev/null || give_up npm
  echo "Installing Node.js $OWN_NODE with npm into $OWN_TOOLS/node..."
  rm -rf "$work"
  mkdir -p "$work"
  npm install --prefix "$work" "${QUIET_NPM[@]}" "$package" "npm@$OWN_NPM" >/dev/null ||
    fail "$package did not install. Try again, or install $(title_of node)."
  rm -rf "$OWN_TOOLS/node"
  mv "$work" "$OWN_TOOLS/node"
}

give_up() {
  local tool names=
  for tool in "$@"; do
    names+=" $(package_of "$tool")"
  done
  fail "could not install$names. On Debian or Ubuntu, run this as root and try again:
  apt-get update && apt-get install --no-install-recommends$names"
}

install_tools() {
  local tool missing=() titles="" left=()
  for tool in "$@"; do
    if ! find_tool "$tool"; then
      missing+=("$tool")
      titles+=", $(title_of "$tool")"
    fi
  done
  # Another command may have installed them while this one waited for the lock.
  ((${#missing[@]} > 0)) || return 0
  echo "Installing what is missing: ${titles#, }."
  install_packages "${missing[@]}"
  for tool in "${missing[@]}"; do
    [[ $tool == @(jdk|node) ]] || find_tool "$tool" || left+=("$tool")
  done
  ((${#left[@]} == 0)) || give_up "${left[@]}"
  for tool in "${missing[@]}"; do
    find_tool "$tool" || "download_$tool"
    find_tool "$tool" || fail "$(title_of "$tool") was installed in $OWN_TOOLS, but does not work."
  done
}

# need TOOL...: finds each, after installing those that are missing.
need() {
  local tool
  for tool in "$@"; do
    if ! find_tool "$tool"; then
      locked tools install_tools "$@"
      find_tool "$tool"
    fi
  done
}
