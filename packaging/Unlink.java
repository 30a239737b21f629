// Usage: java Unlink.java PACKAGE
//
// A package has the documents and not the source. So a link to a file that it lacks becomes plain
// text, which names that file.

static final Pattern LINK = Pattern.compile("\\[([^\\[\\]]*)]\\(([^)#:\\s]+)(#[^)]*)?\\)");

void main(String[] folders) throws IOException {
  Path packaged = Path.of(folders[0]);
  try (Stream<Path> files = Files.walk(packaged)) {
    for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
      String text =
          LINK.matcher(Files.readString(page))
              .replaceAll(link -> {
                Path target = packaged.relativize(page.resolveSibling(link.group(2)).normalize());
                boolean isLeftOut = Files.notExists(packaged.resolve(target));
                return Matcher.quoteReplacement(
                    isLeftOut ? link.group(1) + " (`" + target + "` in the source)" : link.group());
              });
      Files.writeString(page, text);
    }
  }
}
