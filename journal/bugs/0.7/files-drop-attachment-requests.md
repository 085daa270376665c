# Files did not carry requests for attachments

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** After 8 round trips of files, a restored archive still lacked a requested attachment, and its author reported `archived`. A relay forgot the requests
in a tablet's file. A gateway dropped the attachment of a reply that took over two days, and said that the file had nothing new.

**Cause.** An import answered the requests that it could, and dropped the others. It took an archived attachment only while a request for it was open.

**Fix.** An import carries requests by the hop rule of sessions, `AttachmentRequest::add_hop`. A file names the device whose requests it answers, which takes all of it if it relays.
Carrying alone was not enough: a camp writes no reply to a reply, so the author's next export lacked the attachment. An archive's file therefore has an addition id, which each
requested copy takes. That copy is unarchived again, is pinned on its author, and is in every export until the archive confirms it.

A list of the archive's requests on the tablet was rejected: nothing would end it once the camp has meetings again. An id that the tablet draws was too: each import of an old file would repeat the upload.

**Test.** `progress/files_never_return_attachment_to_archive`, `progress/relay_drops_request_in_file`, `progress/late_reply_loses_attachment`.

**Cost.** Up to 11 bytes in a file, and 17 for each request that it now carries. A copy that one archive requests travels again although another archive has it.
