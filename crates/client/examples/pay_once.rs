// cargo run --example pay_once -- GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...

use std::path::Path;

use keyturn_chain::Action;
use keyturn_client::{Light, Paid, Payment, ReferenceText, Wallet};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [genesis, wallet, receiver, amount, reference, nodes @ ..] = &arguments[..] else {
        return Err("expected GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...".into());
    };
    let light = Light::open(Path::new(genesis), nodes)?;
    let wallet = Wallet::open(Path::new(wallet))?;

    let reference: ReferenceText = reference.parse()?;
    let action = Action::Pay { receiver: receiver.parse()?, amount: amount.parse()? };
    let payment = Payment::new(reference.reference(), action);
    let next = wallet.next_payment(&light).await?;
    match next.send_as(payment, &reference).await? {
        Paid::Now(record) => println!("{:?} in block {}", record.outcome, record.height),
        Paid::Before(record) => {
            println!("{:?} earlier, in block {}", record.outcome, record.height)
        }
        Paid::Conflict(other) => return Err(format!("{} has this reference", other.id).into()),
        Paid::Refused(error) => return Err(error.into()),
    }
    Ok(())
}
