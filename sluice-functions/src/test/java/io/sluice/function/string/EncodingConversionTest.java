package io.sluice.function.string;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodingConversionTest {
  private static final int LENGTH = 1 << 20;

  @Test
  void validatesLongStringWithoutDecodedCopy() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] bytes = new byte[LENGTH];
    Arrays.fill(bytes, (byte) 'z');
    convertFromUtf8(bytes);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    convertFromUtf8(bytes);
    // The vectors and the returned value are five copies, and a decoded string would add two.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(6L * LENGTH);
  }

  @Test
  void validatesEveryPartOfString() {
    String text = "a" + Character.toString(0x1F600).repeat(3000);
    byte[] bytes = Value.fromText(text).toBytes();
    assertThat(convertFromUtf8(bytes).toText()).isEqualTo(text);
    assertThat(convertFromUtf8(new byte[0]).toText()).isEmpty();
    for (byte[] invalid :
        List.of(Arrays.copyOf(bytes, bytes.length - 1), Arrays.copyOf(bytes, 2))) {
      assertThatThrownBy(() -> convertFromUtf8(invalid)).hasMessageContaining("invalid byte");
    }
  }

  private static Value convertFromUtf8(byte[] bytes) {
    return ConstantEvaluator.evaluate(
        Expressions.createCall(
            "convert_from",
            DataType.TEXT,
            new Constant(new Value.Bytes(bytes), DataType.BYTEA),
            new Constant(Value.fromText("UTF8"), DataType.TEXT)),
        List.of(),
        FormatSettings.DEFAULT);
  }
}
