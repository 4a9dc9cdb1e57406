<Document>Invoice 2041</Document>
