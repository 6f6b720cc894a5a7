package codec

// DecodeEither decodes a body that is an array in format 1 and a map in later formats. fromArray converts the
// array form to the map form.
func DecodeEither[Array, Map any](data []byte, into *Map, fromArray func(Array) Map) (err error) {
	const majorTypeArray = 4
	if len(data) == 0 || data[0]>>5 != majorTypeArray {
		*into, err = Decode[Map](data)
		return err
	}
	old, err := Decode[Array](data)
	*into = fromArray(old)
	return err
}
