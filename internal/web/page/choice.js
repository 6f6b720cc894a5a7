// The entries of a package that are ticked. A span is an entry with all that is
// inside it: the entries from index up to end. No step but entries() looks at
// more than the span that it is given.

const free = 0, ticked = 1, covered = 2;

export class Choice {
  count = 0;
  files = 0;
  bytes = 0;
  #marks;
  #files;
  #bytes;

  constructor(entries) {
    this.#marks = new Uint8Array(entries);
    this.#files = new Uint32Array(entries);
    this.#bytes = new Float64Array(entries);
  }

  tick({ index, end, files, bytes }) {
    if (this.#marks[index] !== free) return;
    this.untick({ index, end });
    this.#marks.fill(covered, index, end)[index] = ticked;
    this.#files[index] = files;
    this.#bytes[index] = bytes;
    this.#add(index, 1);
  }

  untick({ index, end }) {
    for (let i = index; i < end; i++) {
      if (this.#marks[i] === ticked) this.#add(i, -1);
      this.#marks[i] = free;
    }
  }

  #add(index, sign) {
    this.count += sign;
    this.files += sign * this.#files[index];
    this.bytes += sign * this.#bytes[index];
  }

  has({ index }) { return this.#marks[index] !== free; }

  // covers reports whether a folder around the span is ticked.
  covers({ index }) { return this.#marks[index] === covered; }

  // touches reports whether something inside the span is ticked.
  touches({ index, end }) { return this.#marks.subarray(index + 1, end).includes(ticked); }

  entries() {
    const all = [];
    this.#marks.forEach((mark, index) => mark === ticked && all.push(index));
    return all;
  }
}
