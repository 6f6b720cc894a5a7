// @ts-check
// What the page, its worker and the Go program say to each other. The Go types are in internal/browser.

/**
 * @typedef {object} Cover
 * @property {string} from
 * @property {string} from_member
 * @property {string} name
 * @property {string} title
 * @property {string} note
 * @property {number} bytes
 * @property {number} files
 * @property {string} [lapses]
 * @property {boolean} one_file
 * @property {boolean} borrows
 * @property {boolean} replaces
 * @property {boolean} replaced
 * @property {boolean} used
 * @property {boolean} signed
 * @property {{ path: string, why: string }[]} obstacles
 * @property {number} obstacle_count
 */

/**
 * @typedef {{ index: number, name: string, kind: "file" | "folder" | "link", bytes: number, files: number }} Row
 * @typedef {{ trail: Row[], rows: Row[], total: number, per_page: number }} Rows
 * @typedef {{ message: string, hint?: string, remedy?: "passphrase" | "program" | "stopped" }} Trouble
 * @typedef {{ phase: string, done: number, total: number, unread: number, waiting: string }} Progress
 */

/**
 * The calls that the page makes.
 * @typedef {object} Calls
 * @property {(address: string, passphrase: string) => Cover} open
 * @property {() => Cover} cover
 * @property {(index: number, offset: number) => Rows} folder
 * @property {(folder: FileSystemDirectoryHandle) => boolean} saveInto
 * @property {() => boolean} download
 * @property {(file: File) => boolean} signFor
 * @property {() => boolean} stop
 */

/**
 * @typedef {{ is: "start", module: WebAssembly.Module }
 *   | { is: "call", id: number, name: keyof Calls, args: unknown[] }
 *   | { is: "shown", file: File }} ToWorker
 * @typedef {{ is: "progress", progress: Progress }
 *   | { is: "warning", text: string }
 *   | { is: "download", name: string, size: number, port: MessagePort }
 *   | { is: "askFor", complaint: Trouble }} News
 * @typedef {News | { is: "outcome", id: number, json: string } | { is: "ready" } | { is: "crash", text: string }} FromWorker
 */

/**
 * On a download's port, the worker sends bytes, and then "end" or "abort". The service worker sends these.
 * @typedef {"more" | "ended" | "cancelled"} DownloadNews
 */

export {};
