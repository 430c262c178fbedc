//! Writing personal invites: a file for each person, and pages of codes to print.

use std::io::Write;
use std::path::Path;

use anyhow::Context;
use data_encoding::BASE64;
use maud::{DOCTYPE, Html, html};
use qrcode::canvas::{Canvas, MaskPattern};
use qrcode::{Color, EcLevel, bits, ec};
use swarmpost_client::social::Invitation;
use swarmpost_client::{Handle, requests as ask};

use crate::web_app::App;

/// A browser is slow to print more.
const CODES_ON_SHEET: usize = 500;
const STYLE: &str = "body{font-family:sans-serif}\
    section{display:flex;gap:1.5em;padding:1em 0;border-bottom:1px dashed;break-inside:avoid}\
    img{width:7cm;height:7cm;padding:3mm;image-rendering:pixelated}code{font-size:6pt;word-break:break-all}";

pub fn make_folder(folder: &Path) -> anyhow::Result<()> {
    swarmpost_system::create_private_folders(folder)
        .with_context(|| format!("cannot make {}", folder.display()))
}

/// The pages are `SHEET.html`, `SHEET-2.html` and so on. With an `app`, each code is a link that joins by it.
pub fn write(
    client: &Handle,
    folder: &Path,
    sheet: &str,
    ids: &[String],
    app: Option<&App>,
) -> anyhow::Result<()> {
    let page = |number| {
        folder.join(if number == 1 { format!("{sheet}.html") } else { format!("{sheet}-{number}.html") })
    };
    for (number, ids) in (1..).zip(ids.chunks(CODES_ON_SHEET)) {
        let invitations = client.call(ask::GetStaffInvites { ids: ids.to_vec() })?;
        invitations
            .iter()
            .try_for_each(|one| write_private(&folder.join(&one.id), &format!("{}\n", one.invite)))?;
        write_private(&page(number), &render(&invitations, app)?)?;
    }
    // An earlier import's further pages would list people twice.
    let stale = (ids.len().div_ceil(CODES_ON_SHEET) + 1..).map(page);
    let is_ours =
        |path: &std::path::PathBuf| std::fs::read_to_string(path).is_ok_and(|page| page.contains(STYLE));
    Ok(stale.take_while(is_ours).try_for_each(std::fs::remove_file)?)
}

fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    let write = || swarmpost_system::private().truncate(true).open(path)?.write_all(text.as_bytes());
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn render(invitations: &[Invitation], app: Option<&App>) -> anyhow::Result<String> {
    // Capitals make a smaller code.
    let text = |one: &Invitation| app.map_or(one.invite.to_uppercase(), |app| app.link(&one.invite));
    let codes = invitations.iter().map(|one| code(&text(one))).collect::<anyhow::Result<Vec<_>>>()?;
    let page = html! {
        (DOCTYPE) meta charset="utf-8"; title { "Swarmpost invites" } style { (Html::from_already_escaped_const(STYLE)) }
        @for (one, code) in invitations.iter().zip(codes) {
            section {
                img src={ "data:image/png;base64," (code) } alt="The invite as a QR code";
                div {
                    h2 dir="auto" { (one.name) }
                    p { bdi { (one.id) } " " bdi { (one.office) } }
                    p { "This Swarmpost invite works once. Whoever uses it first gets your name, so show it to nobody." }
                    code { (one.invite) }
                }
            }
        }
    };
    Ok(page.into_string())
}

/// A QR code as a PNG in base64, with one pixel to a module.
fn code(text: &str) -> anyhow::Result<String> {
    let bits = bits::encode_auto(text.as_bytes(), EcLevel::M)?;
    let (version, width) = (bits.version(), bits.version().width() as usize);
    let (data, correction) = ec::construct_codewords(&bits.into_bytes(), version, EcLevel::M)?;
    let mut canvas = Canvas::new(version, EcLevel::M);
    canvas.draw_all_functional_patterns();
    canvas.draw_data(&data, &correction);
    // An invite is random bytes, which any mask suits. Trying all eight takes most of an import's time.
    canvas.apply_mask(MaskPattern::Checkerboard);
    let byte =
        |eight: &[Color]| (0..8).zip(eight).map(|(place, color)| color.select(0, 0x80) >> place).sum::<u8>();
    let pixels = Vec::from_iter(canvas.into_colors().chunks(width).flat_map(|row| row.chunks(8).map(byte)));
    let mut picture = Vec::new();
    let mut encoder = png::Encoder::new(&mut picture, width as u32, width as u32);
    encoder.set_depth(png::BitDepth::One);
    encoder.set_compression(png::Compression::NoCompression);
    encoder.write_header()?.write_image_data(&pixels)?;
    Ok(BASE64.encode(&picture))
}
