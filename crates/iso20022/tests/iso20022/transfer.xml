<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>MSG-1</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INV-1</EndToEndId>
        <TxId>TX-1</TxId>
        <UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2025-01-04</IntrBkSttlmDt>
      <AccptncDtTm>2025-01-04T09:00:00.250Z</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Ann Lee</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Café Bleu</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
