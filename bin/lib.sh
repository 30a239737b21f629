# shellcheck shell=bash
# Shared by the scripts in bin/: finds or installs the tools, and builds what is missing or stale.
#
# A build never touches standard input or output, which belong to the program being started.
# TESSERA_NO_BUILD=1 skips every staleness check and runs what was built last.

set -euo pipefail

ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
readonly ROOT
# shellcheck disable=SC2034 # bin/format reads it.
readonly NPM_PACKAGES=(runtime ordo checks runner light)
readonly CHECKED_LEVELDB=$ROOT/ordo/node_modules/classic-level/build/Release/checked.node
readonly ORDO_NATIVE=$ROOT/ordo/dist/native.node
readonly BUILDS_KEPT=8
readonly QUIET_NPM=(--ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel=error)

# shellcheck source=bin/tools.sh
source "$ROOT/bin/tools.sh"

fail() {
  echo "${0##*/}: $*" >&2
  exit 1
}

# Prints the comment that opens the calling script, if the argument asks for help.
help_if_asked() {
  if [[ ${1:-} == --help || ${1:-} == -h ]]; then
    sed -n '2,/^$/s/^# \{0,1\}//p' "$0"
    exit 0
  fi
}

# locked NAME COMMAND...: runs a build step, one at a time for each name.
locked() {
  local name=${1//\//-}
  shift
  mkdir -p "$ROOT/target/locks"
  (
    # macOS has no flock; there, builds must not overlap.
    if command -v flock >/dev/null; then
      flock 9
    fi
    "$@" 9>&-
  ) 9>"$ROOT/target/locks/$name" </dev/null >&2
}

# is_stale STAMP FIND_ARGUMENTS...: folders count too, so that a deleted file is noticed.
is_stale() {
  local stamp=$1
  shift
  [[ ! -e $stamp || -n $(find "$@" -newer "$stamp" -print -quit) ]]
}

java_is_stale() {
  local sources=("$ROOT/pom.xml" "$ROOT"/kestrel/*/pom.xml "$ROOT"/kestrel/*/src/main)
  if [[ $1 == lab ]]; then
    sources+=("$ROOT/lab/pom.xml" "$ROOT/lab/src/main")
  fi
  is_stale "$ROOT/target/programs/$1/current" "${sources[@]}"
}

# Each build's jars go to a folder named by their content, and the file `current` names the newest,
# so a rebuild never changes a jar under a running process.
build_java() {
  local program=$1 module=$1
  local builds=$ROOT/target/programs/$program
  java_is_stale "$program" || return 0
  if [[ $program == kestrel ]]; then
    module=kestrel/cli
  fi

  echo "Building $program..."
  mkdir -p "$builds"
  # The stamp dates from before the build, so that an edit made during it is seen next time.
  touch "$builds/started"
  "$ROOT/bin/mvn" --quiet --threads 1C -Dquick --projects "$module" --also-make package ||
    fail "$program did not build."

  local output=$ROOT/$module/target/quick jars stamp
  IFS=: read -r -a jars <<<"$(<"$output/classpath")"
  # A jar of an earlier version may still lie beside it.
  # shellcheck disable=SC2012 # Only ls sorts by age everywhere.
  jars+=("$(ls -t "$output"/*[0-9].jar | head -n 1)")
  stamp=$(cat "${jars[@]}" | cksum | tr ' ' -)
  if [[ ! -d $builds/$stamp ]]; then
    rm -rf "$builds/partial"
    mkdir "$builds/partial"
    cp "${jars[@]}" "$builds/partial"
    need jdk
    "$JAVA_HOME/bin/java" "$ROOT/packaging/Unsign.java" "$builds"/partial/*.jar
    mv "$builds/partial" "$builds/$stamp"
  fi
  touch "$builds/$stamp"
  echo "$stamp" >"$builds/next"
  touch -r "$builds/started" "$builds/next"
  mv "$builds/next" "$builds/current"

  # shellcheck disable=SC2012 # The names are checksums, and only ls sorts by age everywhere.
  (cd "$builds" && ls -dt -- */ | tail -n "+$((BUILDS_KEPT + 1))" | xargs rm -rf)
}

# ensure_java kestrel|lab
ensure_java() {
  if [[ ${TESSERA_NO_BUILD:-} != 1 ]] && java_is_stale "$1"; then
    locked maven build_java "$1"
  fi
}

# exec_java kestrel|lab JAVA_ARGUMENTS...
exec_java() {
  local builds=$ROOT/target/programs/$1
  [[ -r $builds/current ]] || fail "$1 has not been built. Run again without TESSERA_NO_BUILD."
  shift
  need jdk
  # Java reads the names of files by the locale, and under C only those in ASCII.
  LC_ALL=C.UTF-8 exec "$JAVA_HOME/bin/java" "@$ROOT/kestrel/jvm.options" \
    -cp "${FIRST_CLASSES:+$FIRST_CLASSES:}$builds/$(<"$builds/current")/*${MORE_CLASSES:+:$MORE_CLASSES}" "$@"
}

# The commit of this tree, or nothing. One that came from `git archive` has it in a file.
source_commit() {
  if [[ -e $ROOT/.git ]]; then
    git -C "$ROOT" describe --always --dirty --abbrev=8 --exclude='*' 2>/dev/null || true
  else
    grep -x '[0-9a-f]*' "$ROOT/packaging/commit" || true
  fi
}

# Where bin/rehearse leaves the cache for the current build of Kestrel.
start_cache() {
  local builds=$ROOT/target/programs/kestrel
  echo "$builds/$(<"$builds/current")/start.aot"
}

# The stamp lives among the outputs, so that deleting them brings a rebuild.
npm_stamp() {
  if [[ $1 == runtime ]]; then
    echo "$ROOT/runtime/build/.built"
  else
    echo "$ROOT/$1/dist/.built"
  fi
}

npm_needs_install() {
  is_stale "$ROOT/$1/node_modules/.package-lock.json" "$ROOT/$1/package-lock.json"
}

# It lives among Ordo's packages, so any install of those deletes it.
leveldb_is_stale() {
  is_stale "$CHECKED_LEVELDB" "$ROOT/bin/build-leveldb"
}

native_is_stale() {
  is_stale "$ORDO_NATIVE" "$ROOT/ordo/native" "$ROOT/bin/build-native"
}

npm_is_stale() {
  if [[ $1 == ordo ]] && { leveldb_is_stale || native_is_stale; }; then
    return 0
  fi
  npm_needs_install "$1" || is_stale "$(npm_stamp "$1")" "$ROOT/$1" -mindepth 1 \
    \( -name node_modules -o -name dist -o -name build -o -name '*.md' \) -prune -o
}

install_npm() {
  need node npm
  if npm_needs_install "$1"; then
    (cd "$ROOT/$1" && npm ci "${QUIET_NPM[@]}" >/dev/null) ||
      fail "the dependencies of $1 did not install."
  fi
}

build_npm() {
  local started=$ROOT/target/locks/${1//\//-}.started stamp
  npm_is_stale "$1" || return 0
  echo "Building $1..."
  touch "$started"
  install_npm "$1"
  (cd "$ROOT/$1" && npm run --silent build) || fail "$1 did not build."
  stamp=$(npm_stamp "$1")
  mkdir -p "${stamp%/*}"
  mv "$started" "$stamp"
}

is_npm_package() {
  [[ -f $ROOT/$1/package.json ]]
}

# ensure_npm runtime|ordo|checks|runner|light|spec/generators
ensure_npm() {
  if [[ ${TESSERA_NO_BUILD:-} != 1 ]] && npm_is_stale "$1"; then
    locked "$1" build_npm "$1"
  fi
}

# All that a network needs. That leaves out checks/, whose packages take 600 MB.
ensure_network() {
  if [[ ${TESSERA_NO_BUILD:-} != 1 ]]; then
    need "${BUILD_TOOLS[@]}"
  fi
  ensure_java kestrel
  ensure_java lab
  ensure_npm runtime
  ensure_npm ordo
}

ensure_everything() {
  ensure_network
  ensure_npm checks
}
