package host

import "syscall"

// A buffered read reports every failure of the device as EIO. A direct read returns the block layer's own status: see
// blk_errors in Linux's block/blk-core.c.
var mediaErrors = []syscall.Errno{
	syscall.EIO,
	syscall.ENODATA,   // critical medium error
	syscall.EILSEQ,    // protection error
	syscall.EREMOTEIO, // critical target error
	syscall.ETIMEDOUT, // The drive was still retrying at the command's timeout.
	syscall.ETIME,     // duration limit exceeded
	syscall.EBADMSG,   // EFSBADCRC of ext4 and XFS
	syscall.EUCLEAN,   // EFSCORRUPTED of ext4 and XFS
}
