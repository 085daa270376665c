# A damaged row hid a holder until its boards changed

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** After five direct meetings the device was still in neither list of holders.
- **Cause.** The reported boards were stored only if the profile's hash was new.
- **Fix.** A profile whose boards are lost counts as missing, so the next report stores it again. Until then the device is listed as
  unconfirmed.
- **Test.** The regression case `damaged_report_hides_holder`.
- **Cost.** Not measured.
