package record

// MaxAttachmentBytes bounds an attachment.
const MaxAttachmentBytes = 8 << 20
