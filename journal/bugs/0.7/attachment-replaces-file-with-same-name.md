# `attachment add` replaced an earlier file with the same name

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** Of two cameras' `IMG_0001.JPG` on one task, only the second stayed. A file named `title` replaced that field.

**Cause.** The default field was the bare file name.

**Fix.** The default has six digits of the hash, as in the console. That also keeps two concurrent additions, which a precondition would not.

**Test.** `answers/attachment_replaces_file_with_same_name`. Two tests of the command line now pass `--field` for the name that they read.

**Cost.** None.
