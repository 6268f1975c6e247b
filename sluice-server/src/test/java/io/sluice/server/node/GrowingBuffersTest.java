package io.sluice.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Refuses a growing buffer without an owner: a field that receives a new array of variable length,
 * outside a constructor, in a method that has reserved nothing before.
 */
class GrowingBuffersTest {
  private static final String LIST_NAME = "growing-buffers.txt";
  private static final Pattern RESERVING_METHOD =
      Pattern.compile("(?i).*(reserv|charge|prepareGrowth|addCacheBytes).*");

  @Test
  void findsOnlyListedBuffersWithoutReservation() throws IOException {
    Set<String> fieldNames = new TreeSet<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      Path path = Path.of(entry);
      if (path.endsWith("classes")) {
        collectFields(path, fieldNames);
      } else if (path.getFileName().toString().matches("sluice-.*[^s]\\.jar")) {
        try (FileSystem jar = FileSystems.newFileSystem(path)) {
          collectFields(jar.getPath("/"), fieldNames);
        }
      }
    }
    assertThat(fieldNames).as("the classes of other modules").contains("BytesVector.offsets");
    fieldNames.removeAll(readResource("/" + LIST_NAME, GrowingBuffersTest::decodeLines));
    assertThat(fieldNames)
        .as("Reserve these before they grow, or list them under their bound in " + LIST_NAME)
        .isEmpty();
  }

  @Test
  void findsGrowthUnlessReservedFirstOrConstant() throws IOException {
    assertThat(readResource("GrowingBuffersTest$Example.class", GrowingBuffersTest::listFields))
        .containsExactly(
            "GrowingBuffersTest$Example.copied",
            "GrowingBuffersTest$Example.replaced",
            "GrowingBuffersTest$Example.reservedLater");
  }

  private static <T> T readResource(String name, Function<byte[], T> decoder) throws IOException {
    try (InputStream input = GrowingBuffersTest.class.getResourceAsStream(name)) {
      return decoder.apply(Objects.requireNonNull(input, name).readAllBytes());
    }
  }

  private static Set<String> decodeLines(byte[] content) {
    return Set.copyOf(new String(content, StandardCharsets.UTF_8).lines().toList());
  }

  private static void collectFields(Path root, Set<String> fieldNames) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(each -> each.toString().endsWith(".class")).toList()) {
        if (!path.toString().contains("io/sluice/simulation/")) {
          fieldNames.addAll(listFields(Files.readAllBytes(path)));
        }
      }
    }
  }

  private static Set<String> listFields(byte[] classFile) {
    Set<String> fieldNames = new TreeSet<>();
    ClassModel model = ClassFile.of().parse(classFile);
    for (MethodModel method : model.methods()) {
      if (!method.methodName().stringValue().startsWith("<")) {
        method.code().ifPresent(code -> collectFields(code, fieldNames));
      }
    }
    return fieldNames;
  }

  private static void collectFields(CodeModel code, Set<String> fieldNames) {
    Instruction previous = null;
    boolean hasNewArray = false;
    for (CodeElement element : code) {
      if (!(element instanceof Instruction instruction)) {
        continue;
      }
      if (instruction instanceof InvokeInstruction call
          && RESERVING_METHOD.matcher(call.name().stringValue()).matches()) {
        return;
      }
      hasNewArray |= allocatesArray(instruction, previous);
      if (hasNewArray
          && instruction instanceof FieldInstruction field
          && field.opcode() == Opcode.PUTFIELD
          && field.typeSymbol().isArray()) {
        String owner = field.owner().asInternalName();
        fieldNames.add(owner.substring(owner.lastIndexOf('/') + 1) + "." + field.name());
      }
      previous = instruction;
    }
  }

  private static boolean allocatesArray(Instruction instruction, @Nullable Instruction previous) {
    return switch (instruction) {
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
          !(previous instanceof ConstantInstruction);
      case InvokeInstruction call ->
          call.owner().asInternalName().equals("java/util/Arrays")
              && call.name().stringValue().startsWith("copyOf");
      default -> false;
    };
  }

  /** Only its class file is read. */
  static final class Example {
    long[] copied = {};
    long[] replaced = {};
    long[] constant = {};
    long[] reservedFirst = {};
    long[] reservedLater = {};

    void growArrays(int length, LongConsumer reserver) {
      constant = new long[8];
      copied = Arrays.copyOf(copied, length);
      replaced = replaced.length < length ? new long[length] : replaced;
      reservedLater = new long[length];
      reserveWords(length, reserver);
      reservedFirst = new long[length];
    }

    private static void reserveWords(int length, LongConsumer reserver) {
      reserver.accept((long) Long.BYTES * length);
    }
  }
}
