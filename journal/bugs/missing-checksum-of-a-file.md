# A flipped bit could remove a file's checksum together with a field

`TestFlippedBitNeverChangesTheRecordOrTheLocation` failed once, with a record whose `IncarnationID` was zero. The files are compressed, so one bit can change several
bytes, among them the key of the checksum. The decoder then took the file for one of format version 3, which has none. Only a file that declares that version may now lack it.
