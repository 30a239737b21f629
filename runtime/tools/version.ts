/** The `spec_version` of the program in assembly/. The earlier ones are in released/. */
export const VERSION = 6;
