/** The `spec_version` of the program in assembly/. The earlier ones are in released/. */
export const VERSION = 6;

export interface Edition {
  version: number;
  /** Whether it has `compute.run`, with which anyone can buy a slow block. */
  forTests: boolean;
}
