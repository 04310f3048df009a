# A test read a writer during its construction

**Found by** `_GLIBCXX_ASSERTIONS`, which the sanitizer build now defines. It was their only finding in all ASan stages.

`FragmentWriter`'s constructor can call `on_change`. The callback of `FragmentWriterTest` then dereferenced the `std::optional` that was still being
filled, and two tests aborted. It now checks the optional. The product's callback does not touch the writer.
