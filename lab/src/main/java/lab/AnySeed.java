package lab;

import java.math.BigInteger;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a seed, which may be any integer. Its low 64 bits are what count. */
public final class AnySeed implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      return new BigInteger(text).longValue();
    } catch (NumberFormatException e) {
      throw new TypeConversionException("'" + text + "' is not an integer");
    }
  }
}
