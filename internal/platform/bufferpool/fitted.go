package bufferpool

import "math/bits"

// GetFitted divides each power of two into stepCount sizes.
const (
	stepBits  = 3
	stepCount = 1 << stepBits
)

// GetFitted is Get for a buffer that stays in use for seconds: above the smallest size, its capacity exceeds length by
// less than an eighth. A new allocation of that kind would mostly be pages that the runtime has returned to the
// system, whose faults cost several times the copy that fills them (journal/pipeline-cost.md).
func GetFitted(length int) []byte {
	if length <= 1<<minClass || length > 1<<maxClass {
		return make([]byte, length)
	}
	class, step := findFittedClass(length - 1)
	size := getFittedSize(class, step+1)
	class, step = findFittedClass(size)
	if buffer := freeLists[class][step].popBuffer(); buffer != nil {
		return buffer[:length]
	}
	return AllocateTable[byte](size)[:length]
}

// PutFitted is Put for a result of GetFitted.
func PutFitted(buffer []byte) {
	if cap(buffer) > 1<<minClass && cap(buffer) <= 1<<maxClass {
		class, step := findFittedClass(cap(buffer))
		recycleBuffer(&freeLists[class][step], buffer[:0])
	}
}

// findFittedClass returns the list with the largest buffers of at most size bytes.
func findFittedClass(size int) (class, step int) {
	class = bits.Len(uint(size)) - 1
	return class, size >> (class - stepBits) % stepCount
}

func getFittedSize(class, step int) int { return (stepCount + step) << (class - stepBits) }
