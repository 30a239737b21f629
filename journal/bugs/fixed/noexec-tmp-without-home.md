# `noexec-tmp-without-home`: a crash that named no cause

**Found by** a tester.

**How it showed.** With no writable home folder, and a temporary folder mounted `noexec`, Kestrel died with the JVM's "failed to map segment".

**Cause.** RocksDB's library is unpacked into one of the two. An earlier mend gave the packages' launcher a third folder, and left every other start as it was.

**Fix.** If it loads from neither, the error names both, and says how to give another.

**Cost.** None.

**Test.** `NativeLibraryTest`, in which neither folder can be written to.
