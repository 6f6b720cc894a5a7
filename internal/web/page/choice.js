// The entries of a package that are ticked. A span is an entry with all that is
// inside it: the entries from index up to end. No step but runs() looks at more
// than the span that it is given.

export class Choice extends EventTarget {
  files = 0;
  bytes = 0;
  #on;
  // An entry that differs from the folder around it adds its sums, or takes them away.
  #sign;
  #files;
  #bytes;

  constructor(entries) {
    super();
    this.#on = new Uint8Array(entries);
    this.#sign = new Int8Array(entries);
    this.#files = new Uint32Array(entries);
    this.#bytes = new Float64Array(entries);
  }

  set({ index, end, files, bytes }, on) {
    const around = Boolean(this.#on[index]) !== Boolean(this.#sign[index]);
    for (let i = index; i < end; i++) this.#count(i, 0);
    this.#on.fill(Number(on), index, end);
    this.#files[index] = files;
    this.#bytes[index] = bytes;
    this.#count(index, on - around);
  }

  #count(index, sign) {
    this.files += (sign - this.#sign[index]) * this.#files[index];
    this.bytes += (sign - this.#sign[index]) * this.#bytes[index];
    this.#sign[index] = sign;
  }

  clear() {
    this.set({ index: 0, end: this.#on.length, files: 0, bytes: 0 }, false);
    this.dispatchEvent(new Event("clear"));
  }

  // of returns the state of a span's tick box.
  of({ index, end }) {
    const inside = this.#on.subarray(Math.min(index + 1, end - 1), end), some = inside.includes(1), lacking = inside.includes(0);
    return { checked: !lacking, indeterminate: some && lacking };
  }

  // runs returns the start and the end of each run of ticked entries.
  runs() {
    const all = [];
    for (let from = this.#on.indexOf(1); from >= 0;) {
      const gap = this.#on.indexOf(0, from), to = gap < 0 ? this.#on.length : gap;
      all.push([from, to]);
      from = this.#on.indexOf(1, to);
    }
    return all;
  }
}
