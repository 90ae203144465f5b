//! The encoding of `payload` in JSON Lines.

use base64::Engine;
use base64::engine::{self, DecodePaddingMode, GeneralPurposeConfig};

/// Returns the fastest engine for standard base64. It writes padding, and accepts text without it.
pub fn create_base64_engine() -> impl Engine {
    let config = GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent);
    cfg_select! {
        any(target_arch = "x86_64", target_arch = "aarch64") => engine::Simd::standard(config),
        _ => engine::GeneralPurpose::new(&base64::alphabet::STANDARD, config),
    }
}
