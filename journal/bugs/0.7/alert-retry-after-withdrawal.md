# An alert's retry seemed to have another text after a withdrawal

- **Found by** an independent model tester of the clients, on real nodes.
- **Showed as** `has_other_content` for an identical request, once its sender was withdrawn from the board's access group. The command line said that nothing was sent.
- **Cause.** The comparison decrypted the first alert.
- **Fix.** It compares the nonce, which derives from the device's secret, the `request_id` and the text. Taking an unreadable alert for equal was rejected: another text would then seem sent.
- **Left.** By reading, a retry after the device has removed that alert still gets this answer, since only its id remains. The client then sends it twice.
- **Test.** `answers/alert_retry_after_withdrawal_differs`.
- **Cost.** None.
