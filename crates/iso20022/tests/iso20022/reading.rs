use keyturn_iso20022::{MAX_BYTES, MAX_DEPTH, MAX_TRANSACTIONS, Message};

use crate::{Bank, TRANSFER, edited, transaction};

#[test]
fn a_message_is_the_same_however_it_is_written() {
    let plain = Message::parse(TRANSFER.as_bytes()).unwrap();
    let body = TRANSFER.split_once('\n').unwrap().1;
    let supplement = format!("<SplmtryData><Envlp>{}</Envlp></SplmtryData>", transaction());
    let texts = [
        format!("\u{feff}{}", TRANSFER.replace('\n', "\r\n")),
        format!("<Envelope><AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>{body}</Envelope>"),
        body.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p"),
        edited("12.50", "\n 1<!-- 9 -->&#50;<![CDATA[.5]]>0 "),
        edited("\"EUR\"", "'EUR' xmlns:note='>'"),
        edited("</CdtTrfTxInf>", &format!("</CdtTrfTxInf>{supplement}")),
        edited("xsd:pacs", "xsd:sct:pacs"),
        edited("urn:iso:std:iso:20022:tech:xsd:", "urn:swift:xsd:"),
        edited("001.08\"", "001.08.ch.02\""),
    ];
    let wide = format!("\u{feff}{TRANSFER}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let [little, big] = [u16::to_le_bytes, u16::to_be_bytes]
        .map(|order| TRANSFER.encode_utf16().flat_map(order).collect());
    for bytes in texts.map(String::into_bytes).into_iter().chain([wide, little, big]) {
        assert_eq!(Message::parse(&bytes), Ok(plain.clone()));
    }
    // These say something else, and order the same.
    let latin =
        String::from_utf8_lossy(&Vec::from_iter(TRANSFER.chars().map(|it| it as u8))).into_owned();
    for text in [latin, edited("</CdtTrfTxInf>", &format!("{supplement}</CdtTrfTxInf>"))] {
        assert_eq!(Bank::usual().plan(&text).unwrap().len(), 1);
        assert_eq!(Bank::usual().only(&text).action, Bank::usual().only(TRANSFER).action);
    }
}

#[test]
fn the_first_version_is_read() {
    let text = edited("001.08", "001.01").replace("FIToFICstmrCdtTrf", "pacs.008.001.01");
    let (bank, text) = (Bank::usual(), text.replace("BICFI", "BIC"));
    assert_eq!(bank.only(&text), bank.only(TRANSFER));
    let combined = text.replace("<BIC>", "<CmbndId><BIC>").replace("</BIC>", "</BIC></CmbndId>");
    assert!(bank.plan(&combined).unwrap_err().to_string().contains("CmbndId"));
}

#[test]
fn what_has_no_single_reading_or_passes_a_limit_is_refused() {
    let amount = r#"<IntrBkSttlmAmt Ccy="EUR">9</IntrBkSttlmAmt><ChrgBr>"#;
    for (text, cause) in [
        (edited("<Document", r#"<!DOCTYPE d [<!ENTITY a "9">]><Document"#), "line 2: a DTD"),
        (edited("Ann Lee", "&a;"), "the entity &a;"),
        (edited("<ChrgBr>", amount), "given twice"),
        (edited("12.50", "1<b/>2.50"), "only text"),
        (edited("TX-1", &"x".repeat(36)), "35 characters"),
        (edited("TX-1", "TX\u{fffd}"), "UTF-8"),
        (edited("pacs.008", "pacs.009"), "namespace"),
        (edited("pacs.008.001.08", "sct:xpacs.008.001.08"), "namespace"),
        (
            edited("</GrpHdr>", &format!("<PmtTpInf>{}</PmtTpInf></GrpHdr>", "x".repeat(17_000))),
            "16 KiB",
        ),
        (edited("MSG-1", ""), "no MsgId"),
        (edited("CdtTrfTxInf", "cdtTrfTxInf"), "expected CdtTrfTxInf"),
        (edited("</Document>", "<FIToFICstmrCdtTrf/></Document>"), "one pacs.008"),
        (edited("<FIToFI", "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><FIToFI"), "a copy"),
        (TRANSFER.repeat(2), "a second document"),
        (edited("Ann Lee", &"<a>".repeat(MAX_DEPTH)), "nested"),
        (edited("<Cdtr>", &format!("<Cdtr {}>", "a='' ".repeat(9999))), "16 KiB"),
        (edited(transaction(), &"<CdtTrfTxInf/>".repeat(MAX_TRANSACTIONS + 1)), "transactions"),
        (" ".repeat(MAX_BYTES + 1), "bytes"),
        ("{}".to_owned(), "not XML"),
        (String::new(), "no pacs.008"),
    ] {
        let error = Message::parse(text.as_bytes()).unwrap_err().to_string();
        assert!(error.contains(cause), "{cause}: {error}");
    }
    for end in 0..TRANSFER.trim_end().len() {
        assert!(Message::parse(&TRANSFER.as_bytes()[..end]).is_err(), "cut at {end}");
    }
}
