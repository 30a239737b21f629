/** SCALE, and the headers, blocks and votes that are written in it. */
package kestrel.codec;
