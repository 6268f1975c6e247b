import static java.lang.constant.ConstantDescs.*;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/** Generates one loop that computes a row's slot and updates all of its interleaved state words. */
final class LoopGenerator {
  /** How a loop reads its columns. */
  enum Access { UNPACKED, BYTE_ALIGNED, BIT_PACKED }

  /** A count and sums of {@code columns} in bit fields, or the maximum of the only column. */
  record Word(boolean isMaximum, List<Integer> columns) {}

  record Shape(String name, List<Integer> keys, List<Word> words) {}

  interface Loop {
    /** Returns the OR of the first word's values, which bounds every slot's count. */
    long addRows(Object[] columns, int startRow, int endRow, long[] state);
  }

  static final int FIELD_BITS = 21;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int ROW = 2, END = 3, STATE = 4, SLOT = 5, GUARD = 6, FIRST_COLUMN = 8;

  static int extractCode(byte[] data, int row, int bitCount) {
    int position = row * bitCount;
    return (int) INTS.get(data, position >>> 3) >>> (position & 7) & ((1 << bitCount) - 1);
  }

  static int countBits(int codeCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(codeCount - 1);
  }

  static Loop generateLoop(Shape shape, int[] codeCounts, Access access) throws Exception {
    MethodTypeDesc type =
        MethodTypeDesc.of(CD_long, CD_Object.arrayType(), CD_int, CD_int, CD_long.arrayType());
    byte[] bytes = ClassFile.of().build(ClassDesc.of("GeneratedLoop"), builder -> builder
        .withInterfaceSymbols(Loop.class.describeConstable().orElseThrow())
        .withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC,
            code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
        .withMethodBody("addRows", type, ClassFile.ACC_PUBLIC,
            code -> emitLoop(code, shape, codeCounts, access)));
    return (Loop) MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass()
        .getConstructor().newInstance();
  }

  private static void emitLoop(CodeBuilder code, Shape shape, int[] codeCounts, Access access) {
    for (int column = 0; column < codeCounts.length; column++) {
      code.aload(1).loadConstant(column).aaload()
          .checkcast(getElementType(codeCounts[column], access).arrayType())
          .astore(FIRST_COLUMN + column);
    }
    code.lconst_0().lstore(GUARD);
    Label end = code.newLabel();
    Label start = code.newBoundLabel();
    code.iload(ROW).iload(END).if_icmpge(end).iconst_0();
    for (int key : shape.keys()) {
      emitCode(code.loadConstant(codeCounts[key]).imul(), key, codeCounts, access).iadd();
    }
    code.loadConstant(shape.words().size()).imul().istore(SLOT);
    for (int index = 0; index < shape.words().size(); index++) {
      Word word = shape.words().get(index);
      code.aload(STATE).iload(SLOT).loadConstant(index).iadd().dup2().laload();
      if (word.isMaximum()) {
        emitCode(code, word.columns().getFirst(), codeCounts, access).i2l().invokestatic(
            ClassDesc.of("java.lang.Math"), "max", MethodTypeDesc.of(CD_long, CD_long, CD_long));
      } else {
        code.lconst_1();
        for (int field = 0; field < word.columns().size(); field++) {
          emitCode(code, word.columns().get(field), codeCounts, access)
              .i2l().loadConstant(FIELD_BITS * (field + 1)).lshl().ladd();
        }
        code.ladd();
      }
      if (index == 0) {
        code.dup2().lload(GUARD).lor().lstore(GUARD);
      }
      code.lastore();
    }
    code.iinc(ROW, 1).goto_(start).labelBinding(end).lload(GUARD).lreturn();
  }

  private static ClassDesc getElementType(int codeCount, Access access) {
    return switch (access) {
      case UNPACKED -> CD_int;
      case BIT_PACKED -> CD_byte;
      case BYTE_ALIGNED -> codeCount <= 1 << 7 ? CD_byte : codeCount <= 1 << 15 ? CD_short : CD_int;
    };
  }

  private static CodeBuilder emitCode(CodeBuilder code, int column, int[] codeCounts, Access access) {
    code.aload(FIRST_COLUMN + column).iload(ROW);
    if (access == Access.BIT_PACKED) {
      return code.loadConstant(countBits(codeCounts[column])).invokestatic(
          ClassDesc.of("LoopGenerator"), "extractCode",
          MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int, CD_int));
    }
    ClassDesc type = getElementType(codeCounts[column], access);
    return type == CD_byte ? code.baload() : type == CD_short ? code.saload() : code.iaload();
  }
}
