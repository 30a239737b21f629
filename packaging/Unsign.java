// Usage: java Unsign.java JAR...
//
// The JVM's start-up cache leaves out the classes of a signed jar, and checks its signature at every
// start (journal/decisions/speed/a-quicker-start.md). So the build takes the signatures off its own copies.

void main(String[] jars) throws IOException {
  for (String jar : jars) {
    try (FileSystem files = FileSystems.newFileSystem(Path.of(jar));
        var signatures = Files.newDirectoryStream(files.getPath("META-INF"), "*.{SF,RSA,DSA}")) {
      for (Path signature : signatures) {
        Files.delete(signature);
        dropDigests(files.getPath(JarFile.MANIFEST_NAME));
      }
    }
  }
}

void dropDigests(Path file) throws IOException {
  Manifest manifest = new Manifest(new ByteArrayInputStream(Files.readAllBytes(file)));
  manifest.getEntries().clear();
  try (OutputStream out = Files.newOutputStream(file)) {
    manifest.write(out);
  }
}
