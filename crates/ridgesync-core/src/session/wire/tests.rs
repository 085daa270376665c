use proptest::prelude::*;

use super::*;

fn encode_frame(message: &Message) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, message);
    frame
}

#[test]
fn a_message_of_an_unknown_kind_is_an_error() {
    let mut input = Vec::new();
    write_prefixed(&mut input, &[127, 1, 2, 3]);
    assert!(matches!(read_frame(&mut &input[..]), Err(DecodeError::Malformed(_))));
}

proptest! {
    #[test]
    fn a_frame_is_read_only_when_complete(bytes in prop::collection::vec(any::<u8>(), 0..400)) {
        let message = Message::Receipt(bytes);
        let frame = encode_frame(&message);
        for length in 0..frame.len() {
            prop_assert_eq!(read_frame(&mut &frame[..length]), Ok(None));
        }
        prop_assert_eq!(read_frame(&mut &frame[..]), Ok(Some(message)));
    }
}
